<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.qjfs</groupId>
    <artifactId>qjfs-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>qjfs-simulation</artifactId>
  <description>Deterministic simulation of the production state machines.</description>

  <dependencies>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
