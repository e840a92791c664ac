import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.internal.TableResultInternal;
import org.apache.flink.types.RowKind;

/** Runs each query of queries.py as a job in Flink, and writes its final rows. */
public class Queries {
    static final ObjectMapper JSON = new ObjectMapper();

    /** Reads the tables' statements, and then a mode, a zone and a query on each line. Writes a line for each query. */
    public static void main(String[] args) throws Exception {
        var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        var tables = JSON.readValue(in.readLine(), String[].class);
        for (String line; (line = in.readLine()) != null; ) {
            var query = JSON.readValue(line, String[].class);
            var flink = TableEnvironment.create(query[0].equals("batch") ? EnvironmentSettings.inBatchMode() : EnvironmentSettings.inStreamingMode());
            flink.getConfig().set("table.local-time-zone", query[1]).set("parallelism.default", "1");
            for (String table : tables) {
                flink.executeSql(table);
            }
            try {
                out.println(JSON.writeValueAsString(rows((TableResultInternal) flink.executeSql(query[2]))));
            } catch (Exception | AssertionError failure) {
                System.err.println(query[2] + ": " + String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
                out.println("null");
            }
        }
    }

    static List<String> rows(TableResultInternal result) throws Exception {
        var rows = new ArrayList<String>();
        try (var changes = result.collectInternal()) {
            changes.forEachRemaining(change -> {
                var row = String.join("|", result.getRowDataToStringConverter().convert(change)).replace("<NULL>", "NULL");
                if (change.getRowKind() == RowKind.INSERT || change.getRowKind() == RowKind.UPDATE_AFTER) {
                    rows.add(row);
                } else if (!rows.remove(row)) {
                    throw new IllegalStateException("a row is retracted that was never given");
                }
            });
        }
        return rows;
    }
}
