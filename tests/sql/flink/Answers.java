import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.core.Calc;
import org.apache.calcite.rex.RexNode;
import org.apache.flink.api.common.functions.DefaultOpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.functions.util.ListCollector;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.internal.TableEnvironmentImpl;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.planner.calcite.FlinkTypeFactory;
import org.apache.flink.table.planner.codegen.CalcCodeGenerator$;
import org.apache.flink.table.planner.delegation.PlannerBase;
import scala.Option;
import scala.collection.JavaConverters;

/**
 * Flink's answers to the expressions of generate.py.
 *
 * <p>Flink plans and optimizes each query, and compiles its operator. That is then called row by row,
 * because in a job the first row that fails would end the rest.
 */
public class Answers {
    static final ObjectMapper JSON = new ObjectMapper();
    static final TableEnvironmentImpl FLINK = TableEnvironmentImpl.create(EnvironmentSettings.inStreamingMode());

    /** Reads the columns, the rows as lists of constants, and an expression a line. Writes a line for each expression. */
    public static void main(String[] args) throws Exception {
        var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        FLINK.getConfig().set("table.local-time-zone", "UTC");
        FLINK.executeSql("CREATE TABLE t (" + in.readLine() + ") WITH ('connector' = 'datagen')");
        var rows = new ArrayList<RowData>();
        for (String constants : JSON.readValue(in.readLine(), String[].class)) {
            rows.add(apply(compile(constants), new GenericRowData(0)));
        }
        for (String line; (line = in.readLine()) != null; ) {
            out.println(JSON.writeValueAsString(answers(JSON.readValue(line, String.class), rows)));
        }
    }

    /** The type, and each row's value as text, or false if it fails. It is empty if Flink refuses the expression. */
    static List<Object> answers(String expression, List<RowData> rows) {
        var answers = new ArrayList<Object>();
        RichFlatMapFunction<RowData, RowData> operator;
        try {
            var type = FLINK.sqlQuery("SELECT " + expression + " FROM t").getResolvedSchema().getColumnDataTypes().get(0);
            answers.add(type.nullable().toString());
            operator = compile("CAST(" + expression + " AS STRING)");
        } catch (Exception | AssertionError refusal) {
            return List.of();
        }
        for (RowData row : rows) {
            try {
                RowData result = apply(operator, row);
                answers.add(result.isNullAt(0) ? null : result.getString(0).toString());
            } catch (Exception failure) {
                answers.add(false);
            }
        }
        return answers;
    }

    static RichFlatMapFunction<RowData, RowData> compile(String columns) throws Exception {
        var planner = (PlannerBase) FLINK.getPlanner();
        var query = FLINK.sqlQuery("SELECT " + columns + " FROM t").getQueryOperation();
        var calc = (Calc) planner.optimize(planner.createRelBuilder().queryOperation(query).build());
        List<RexNode> projection = calc.getProgram().getProjectList().stream().map(calc.getProgram()::expandLocalRef).toList();
        var loader = Answers.class.getClassLoader();
        var code = CalcCodeGenerator$.MODULE$.generateFunction(
                FlinkTypeFactory.toLogicalRowType(calc.getInput().getRowType()), "Expression",
                FlinkTypeFactory.toLogicalRowType(calc.getRowType()), GenericRowData.class,
                JavaConverters.asScalaBuffer(projection), Option.empty(), FLINK.getConfig(), loader);
        var operator = (RichFlatMapFunction<RowData, RowData>) code.newInstance(loader);
        operator.setRuntimeContext((RuntimeContext) Proxy.newProxyInstance(loader, new Class<?>[] {RuntimeContext.class},
                (proxy, method, arguments) -> method.getName().equals("getUserCodeClassLoader") ? loader : null));
        operator.open(DefaultOpenContext.INSTANCE);
        return operator;
    }

    static RowData apply(RichFlatMapFunction<RowData, RowData> operator, RowData row) throws Exception {
        var results = new ArrayList<RowData>();
        operator.flatMap(row, new ListCollector<>(results));
        return results.get(0);
    }
}
