<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.qjfs</groupId>
    <artifactId>qjfs-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>qjfs-client</artifactId>
  <description>Optional Hadoop failover proxy provider.</description>

  <!-- Compiled against the oldest supported releases; the system tests run it on the newest. -->
  <properties>
    <maven.compiler.release>8</maven.compiler.release>
    <hadoop.version>3.3.6</hadoop.version>
    <!-- javac warns about @NullMarked with release 8, which lacks ElementType.MODULE. -->
    <nullaway.scope>-Xep:RequireExplicitNullMarking:OFF -XepOpt:NullAway:AnnotatedPackages=io.qjfs</nullaway.scope>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-api</artifactId>
      <version>${hadoop.version}</version>
      <scope>provided</scope>
      <exclusions>
        <exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion>
      </exclusions>
    </dependency>
  </dependencies>
</project>
