<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.qjfs</groupId>
    <artifactId>qjfs-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>qjfs-contract-tests</artifactId>
  <description>Hadoop's file system contract suites against a cluster with Apache DataNodes.</description>

  <properties>
    <!-- Hadoop's suites never delete their temporary files. -->
    <test.jvmOptions>-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=${test.processorCount} -Djava.io.tmpdir=${project.build.directory}</test.jvmOptions>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-distribution</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-common</artifactId>
      <scope>test</scope>
      <exclusions>
        <exclusion><groupId>org.slf4j</groupId><artifactId>slf4j-reload4j</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-common</artifactId>
      <version>${hadoop.version}</version>
      <classifier>tests</classifier>
      <scope>test</scope>
      <exclusions>
        <exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion>
      </exclusions>
    </dependency>
    <!-- The suites are compiled against this version, and later ones are binary-incompatible. -->
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.12.2</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
