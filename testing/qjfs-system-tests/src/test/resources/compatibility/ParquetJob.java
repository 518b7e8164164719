import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Writes 200,000 rows as 400 Parquet files in 50 partitions, and prints what it reads back. */
public class ParquetJob {
  public static void main(String[] arguments) {
    SparkSession spark =
        SparkSession.builder().master("local[2]").config("spark.ui.enabled", false).getOrCreate();
    spark
        .range(0, 200_000, 1, 8)
        .selectExpr("id", "id % 50 AS part")
        .write()
        .partitionBy("part")
        .parquet("/parquet");
    Row totals =
        spark
            .read()
            .parquet("/parquet")
            .selectExpr("count(*)", "sum(id)", "count(DISTINCT part)")
            .first();
    System.out.println(totals);
    spark.stop();
  }
}
