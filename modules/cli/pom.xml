<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.evenmatch</groupId>
    <artifactId>evenmatch</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>evenmatch-cli</artifactId>
  <description>The command line. Its build makes the program: the jar, its libraries and the release archive.</description>

  <dependencies>
    <dependency>
      <groupId>org.evenmatch</groupId>
      <artifactId>evenmatch-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.evenmatch</groupId>
      <artifactId>evenmatch-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.evenmatch</groupId>
      <artifactId>evenmatch-embedded</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>

    <dependency>
      <groupId>org.evenmatch</groupId>
      <artifactId>evenmatch-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.evenmatch</groupId>
      <artifactId>evenmatch-runtime</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <properties>
    <nothing/>
  </properties>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>libraries</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>org.evenmatch</excludeGroupIds>
              <outputDirectory>${root}/target/lib</outputDirectory>
              <outputProperty>libraries</outputProperty>
              <prefix>lib</prefix>
              <fileSeparator>/</fileSeparator>
              <!-- A space, which Maven would drop if it stood alone. -->
              <pathSeparator>${nothing} ./</pathSeparator>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- All modules go into one jar, which names the libraries that follow it on the class path. -->
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <outputFile>${root}/target/evenmatch.jar</outputFile>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <artifactSet>
                <includes>org.evenmatch:*</includes>
              </artifactSet>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>META-INF/MANIFEST.MF,META-INF/maven/**</excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <mainClass>org.evenmatch.cli.Main</mainClass>
                  <manifestEntries>
                    <Implementation-Version>${project.version}</Implementation-Version>
                    <Class-Path>${libraries}</Class-Path>
                  </manifestEntries>
                </transformer>
                <!-- Several modules may add to each list of tags. -->
                <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer">
                  <resource>META-INF/evenmatch/commands.properties</resource>
                </transformer>
                <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer">
                  <resource>META-INF/evenmatch/file-tasks.properties</resource>
                </transformer>
                <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer">
                  <resource>META-INF/evenmatch/queries.properties</resource>
                </transformer>
                <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer">
                  <resource>META-INF/evenmatch/tasks.properties</resource>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <descriptors>
                <descriptor>${root}/config/archive.xml</descriptor>
              </descriptors>
              <outputDirectory>${root}/target</outputDirectory>
              <finalName>evenmatch-${project.version}</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
