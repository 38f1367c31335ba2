<?xml version="1.0"?>
<!DOCTYPE module PUBLIC "-//Checkstyle//DTD Checkstyle Configuration 1.3//EN"
  "https://checkstyle.org/dtds/configuration_1_3.dtd">
<module name="Checker">
  <module name="FileLength">
    <property name="max" value="500"/>
    <property name="fileExtensions" value="java"/>
  </module>
  <module name="TreeWalker">
    <module name="AvoidStarImport"/>
    <module name="EmptyStatement"/>
    <module name="EqualsHashCode"/>
    <!-- Only HardwoodInternals may use them. -->
    <module name="IllegalImport">
      <property name="id" value="hardwood"/>
      <property name="illegalPkgs" value="dev.hardwood.internal"/>
    </module>
    <module name="SuppressionXpathSingleFilter">
      <property name="id" value="hardwood"/>
      <property name="files" value="HardwoodInternals\.java"/>
    </module>
    <module name="MethodLength">
      <property name="max" value="100"/>
    </module>
    <module name="NeedBraces"/>
    <module name="OneTopLevelClass"/>
    <module name="TypeName"/>
    <module name="UnusedImports"/>
  </module>
</module>
