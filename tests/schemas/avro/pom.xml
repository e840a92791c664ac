<!-- Names the library that Samples.java uses. Maven only fetches it. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tagline</groupId>
  <artifactId>avro-samples</artifactId>
  <version>1</version>
  <dependencies>
    <!-- 1.12.2 takes a short name for a type without a namespace first, against the specification. -->
    <dependency><groupId>org.apache.avro</groupId><artifactId>avro</artifactId><version>1.12.0</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-nop</artifactId><version>2.0.17</version></dependency>
  </dependencies>
</project>
