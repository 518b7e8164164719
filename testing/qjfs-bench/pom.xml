<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.qjfs</groupId>
    <artifactId>qjfs-parent</artifactId>
<<<<<<< HEAD:qjfs-bench/pom.xml
    <version>0.3.0</version>
||||||| 988b1ed:qjfs-bench/pom.xml
    <version>0.2.0</version>
=======
    <version>0.2.0</version>
    <relativePath>../..</relativePath>
>>>>>>> unreleased:testing/qjfs-bench/pom.xml
  </parent>
  <artifactId>qjfs-bench</artifactId>
  <description>Namespace generator, load generator and benchmark scenarios.</description>

  <dependencies>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-harness</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-storage-sim</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-common</artifactId>
      <exclusions>
        <exclusion><groupId>org.slf4j</groupId><artifactId>slf4j-reload4j</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-hdfs-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-minikdc</artifactId>
      <version>${hadoop.version}</version>
      <exclusions>
        <exclusion><groupId>org.slf4j</groupId><artifactId>slf4j-reload4j</artifactId></exclusion>
        <exclusion><groupId>org.junit.jupiter</groupId><artifactId>*</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
