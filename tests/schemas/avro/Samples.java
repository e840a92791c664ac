import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;

/** For each schema on a line of its input, prints a line with random records: their bytes, and what Avro reads from those. */
public class Samples {
    public static void main(String[] arguments) throws IOException {
        var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        var json = new ObjectMapper();
        for (String line; (line = lines.readLine()) != null; ) {
            System.out.writeBytes(json.writeValueAsBytes(samples(line)));
            System.out.println();
        }
    }

    /** Gives none if Avro refuses the schema, or if its records never end. */
    static List<Object> samples(String text) throws IOException {
        var samples = new ArrayList<Object>();
        try {
            var schema = new Schema.Parser().parse(text);
            for (var datum : new RandomData(schema, 4, text.hashCode())) {
                var bytes = new ByteArrayOutputStream();
                new GenericDatumWriter<>(schema).write(datum, EncoderFactory.get().directBinaryEncoder(bytes, null));
                var read = new GenericDatumReader<>(schema).read(null, DecoderFactory.get().binaryDecoder(bytes.toByteArray(), null));
                samples.add(new Object[] {bytes.toByteArray(), plain(read)});
            }
        } catch (RuntimeException | StackOverflowError refusal) {
            samples.clear();
        }
        return samples;
    }

    /** The value in types that Jackson writes as Tagline does. */
    static Object plain(Object value) {
        var members = new LinkedHashMap<String, Object>();
        if (value instanceof GenericRecord record) {
            record.getSchema().getFields().forEach(it -> members.put(it.name(), plain(record.get(it.pos()))));
            return members;
        } else if (value instanceof Map<?, ?> map) {
            map.forEach((key, it) -> members.put(key.toString(), plain(it)));
            return members;
        } else if (value instanceof List<?> list) {
            return list.stream().map(Samples::plain).toList();
        } else if (value instanceof GenericFixed fixed) {
            return fixed.bytes();
        }
        boolean isPlain = value == null || value instanceof Number || value instanceof Boolean || value instanceof ByteBuffer;
        return isPlain ? value : value.toString();
    }
}
