<!-- Replace this file with -Dlogback.configurationFile=FILE. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <charset>UTF-8</charset>
      <!-- Control characters are replaced, so that no name from a request can forge a line. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSS'Z'", UTC} %-5level %replace(node=%property{evenmatch.node} job=%X{job} task=%X{task} ){'\w+=(null)? ', ''}%logger{0}: %replace(%msg){'\p{Cntrl}', ' '}%n%ex</pattern>
    </encoder>
  </appender>
  <logger name="org.evenmatch" level="${EVENMATCH_LOG_LEVEL:-INFO}"/>
  <!-- Ratis warns several times a second about each voter that is down. -->
  <logger name="org.apache.ratis" level="${EVENMATCH_RAFT_LOG_LEVEL:-ERROR}"/>
  <!-- These say why a leader steps down. -->
  <logger name="org.apache.ratis.server.RaftServer" level="${EVENMATCH_RAFT_LOG_LEVEL:-WARN}"/>
  <logger name="org.apache.ratis.util.JvmPauseMonitor" level="${EVENMATCH_RAFT_LOG_LEVEL:-WARN}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
