<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.qjfs</groupId>
    <artifactId>qjfs-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>qjfs-checkpoint</artifactId>
  <description>Checkpoint files: container format, repository and transfer.</description>

  <dependencies>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-common</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
