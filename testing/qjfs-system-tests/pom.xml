<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.qjfs</groupId>
    <artifactId>qjfs-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>qjfs-system-tests</artifactId>
  <description>Tests against real processes with the stock Hadoop client.</description>

  <properties>
    <skipTests>false</skipTests>
    <!-- Test classes have their own clusters: seven at a time on 24 cores, one on 2. -->
    <forkCount>0.3C</forkCount>
    <!-- In this order, the longest classes do not start last. -->
    <surefire.runOrder>reversealphabetical</surefire.runOrder>
    <!-- The optimizing compiler doubles the CPU time of a cluster's start (journal/test-time.md). -->
    <test.clusterOptions>-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=${test.processorCount}</test.clusterOptions>
    <!-- A pause of the test's JVM stops its TCP proxies, which is a network fault of its own. -->
    <test.jvmOptions>${test.clusterOptions} -XX:+UseZGC -Xms64m -XX:SoftMaxHeapSize=512m</test.jvmOptions>
    <test.classArchive>${project.build.directory}</test.classArchive>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-distribution</artifactId>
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
    <!-- Apache's Router. -->
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-hdfs-rbf</artifactId>
      <version>${hadoop.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-federation-balance</artifactId>
      <version>3.4.1</version>
      <scope>test</scope>
      <exclusions>
        <exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-minikdc</artifactId>
      <version>${hadoop.version}</version>
      <scope>test</scope>
      <exclusions>
        <exclusion><groupId>org.slf4j</groupId><artifactId>slf4j-reload4j</artifactId></exclusion>
        <exclusion><groupId>org.junit.jupiter</groupId><artifactId>*</artifactId></exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.qjfs</groupId>
      <artifactId>qjfs-common</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <QJFS_OPTS>-Xms64m ${test.clusterOptions}</QJFS_OPTS>
            <!-- Servers commit a quarter more than the soft limit. -Xms does that with less CPU time. -->
            <QJFS_NAMESPACE_SERVER_OPTS>-Xms560m -XX:SoftMaxHeapSize=448m</QJFS_NAMESPACE_SERVER_OPTS>
            <QJFS_JOURNAL_SERVER_OPTS>-Xms160m -XX:SoftMaxHeapSize=128m</QJFS_JOURNAL_SERVER_OPTS>
            <QJFS_STORAGE_SIM_OPTS>${test.clusterOptions}</QJFS_STORAGE_SIM_OPTS>
            <QJFS_CLASS_ARCHIVE>${test.classArchive}</QJFS_CLASS_ARCHIVE>
            <!-- In one session, a benchmark's cluster would starve beside those of other tests. -->
            <QJFS_SHARE_SESSION>false</QJFS_SHARE_SESSION>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The archive takes longer to write than it saves in a single test. -->
    <profile>
      <id>class-archive</id>
      <activation><property><name>!test</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <executions>
              <execution>
                <phase>process-test-classes</phase>
                <goals><goal>exec</goal></goals>
                <configuration>
                  <skip>${skipTests}</skip>
                  <executable>java</executable>
                  <classpathScope>test</classpathScope>
                  <environmentVariables><QJFS_SKIP_BUILD>1</QJFS_SKIP_BUILD></environmentVariables>
                  <commandlineArgs>-cp %classpath io.qjfs.systemtests.ClassArchiveWriter ${test.classArchive}</commandlineArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- Of this module's tests, runs only the rolling upgrades. -->
    <profile>
      <id>rolling-upgrade</id>
      <properties>
        <groups>rolling-upgrade</groups>
        <forkCount>1</forkCount>
      </properties>
    </profile>
  </profiles>
</project>
