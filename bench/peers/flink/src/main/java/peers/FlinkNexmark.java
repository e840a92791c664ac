package peers;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Nexmark's queries in Flink SQL, one after another in one JVM, which so stays warm. Argument: its settings file.
 * For each query's name on standard input it ends the last job, makes empty topics, submits the query and prints "submitted".
 */
public final class FlinkNexmark {
    private static final List<String> INPUTS = List.of("persons", "auctions", "bids");

    public static void main(String[] args) {
        try {
            serve(Settings.load(args[0]));
        } catch (Exception failure) {
            failure.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    private static void serve(Settings settings) throws Exception {
        var names = new BufferedReader(new InputStreamReader(System.in));
        Admin admin = Admin.create(Map.of("bootstrap.servers", settings.text("bootstrap")));
        JobClient job = null;
        for (String query; (query = names.readLine()) != null; ) {
            if (job != null) {
                var end = job.getJobExecutionResult().exceptionally(cancellation -> null);
                job.cancel();
                end.get();
            }
            replaceTopics(admin, query, (int) settings.number("conf.parallelism.default"));
            job = submit(settings, query);
            System.out.println("submitted");
        }
    }

    private static void replaceTopics(Admin admin, String query, int partitions) throws ExecutionException, InterruptedException {
        admin.deleteTopics(admin.listTopics().names().get()).all().get();
        var topics = Stream.concat(INPUTS.stream(), Stream.of(query)).map(name -> new NewTopic(name, partitions, (short) 3));
        admin.createTopics(topics.toList()).all().get();
    }

    /** The file's first paragraph describes the inputs, and each further one is a query. */
    private static JobClient submit(Settings settings, String query) throws Exception {
        String[] paragraphs = Files.readString(Path.of(settings.text("queries"))).replaceAll("(?m)^--.*\n", "").split("\n\n");
        String own = Stream.of(paragraphs).filter(it -> it.contains("INSERT INTO " + query + " ")).findFirst().orElseThrow();
        Configuration config = Configuration.fromMap(settings.under("conf."));
        settings.under("conf." + query + ".").forEach(config::setString);
        var tables = StreamTableEnvironment.create(StreamExecutionEnvironment.createLocalEnvironment(config));
        TableResult result = null;
        for (String statement : (paragraphs[0] + own).strip().split(";\\s*")) {
            result = tables.executeSql(statement.startsWith("CREATE TABLE") ? statement + connector(settings, statement) : statement);
        }
        return result.getJobClient().orElseThrow();
    }

    private static String connector(Settings settings, String createTable) {
        String topic = createTable.split(" ")[2];
        String kind = INPUTS.contains(topic) ? "source" : createTable.contains("PRIMARY KEY") ? "upsert" : "append";
        Map<String, String> options = settings.under("conf.with." + kind + ".");
        options.put("topic", topic);
        options.put("properties.bootstrap.servers", settings.text("bootstrap"));
        if (!kind.equals("source")) {
            options.putAll(settings.under("conf.with.sink."));
            options.put("sink.transactional-id-prefix", topic + "-" + System.nanoTime());
        }
        return options.entrySet().stream().map(it -> "'%s' = '%s'".formatted(it.getKey(), it.getValue()))
                .collect(Collectors.joining(", ", " WITH (", ")"));
    }
}
