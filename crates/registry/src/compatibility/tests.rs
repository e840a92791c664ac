use tagline_schema::Format;

use super::*;
use crate::contents::Contents;

/// Each case is an old schema, a new one, and whether the change is backward and forward compatible.
fn check(format: Format, wrap: impl Fn(&str) -> String, cases: &[(&str, &str, bool, bool)]) {
    let parse = |text| Contents::default().parse(format, &wrap(text), &[]).expect(text);
    for &(old_text, new_text, backward, forward) in cases {
        let (old, new) = (parse(old_text), parse(new_text));
        let found =
            [Level::Backward, Level::Forward, Level::Full].map(|it| conflicts(it, &new, &old, 1));
        let passes = found.each_ref().map(Vec::is_empty);
        assert_eq!(
            passes,
            [backward, forward, backward && forward],
            "{old_text} to {new_text}: {found:?}"
        );
        for it in [&old, &new] {
            assert_eq!(conflicts(Level::Full, it, it, 1), [""; 0], "{old_text} or {new_text}");
        }
    }
}

#[test]
fn avro_follows_the_rules_of_resolution() {
    let wrap = |fields: &str| {
        format!(r#"{{"type":"record","name":"ads.Bid","fields":[{}]}}"#, fields.replace('\'', "\""))
    };
    let list = "{'name':'next','type':['null','Bid']},{'name':'a','type':'int'}";
    let price = "{'name':'a','type':{'type':'record','name':'P','fields':[{'name':'x','type':'int'}]}},{'name':'b','type':['null','P']}";
    check(
        Format::Avro,
        wrap,
        &[
            ("", "{'name':'a','type':'int'}", false, true),
            ("", "{'name':'a','type':['null','int'],'default':null}", true, true),
            ("{'name':'a','type':'int'}", "{'name':'a','type':'double'}", true, false),
            ("{'name':'a','type':'string'}", "{'name':'a','type':'bytes'}", true, true),
            (
                "{'name':'a','type':'long'}",
                "{'name':'a','type':{'type':'long','logicalType':'timestamp-millis'}}",
                true,
                true,
            ),
            ("{'name':'a','type':'int'}", "{'name':'b','type':'int','aliases':['a']}", true, false),
            ("{'name':'a','type':'int'}", "{'name':'a','type':['null','long']}", true, false),
            (
                "{'name':'a','type':{'type':'map','values':'int'}}",
                "{'name':'a','type':{'type':'map','values':'string'}}",
                false,
                false,
            ),
            (
                "{'name':'a','type':{'type':'enum','name':'E','symbols':['X']}}",
                "{'name':'a','type':{'type':'enum','name':'E','symbols':['Y','X']}}",
                true,
                false,
            ),
            (
                "{'name':'a','type':{'type':'enum','name':'E','symbols':['X'],'default':'X'}}",
                "{'name':'a','type':{'type':'enum','name':'E','symbols':['Y','X']}}",
                true,
                true,
            ),
            (
                "{'name':'a','type':{'type':'fixed','name':'F','size':4}}",
                "{'name':'a','type':{'type':'fixed','name':'F','size':8}}",
                false,
                false,
            ),
            (
                "{'name':'a','type':{'type':'fixed','name':'F','size':4}}",
                "{'name':'a','type':{'type':'fixed','name':'G','size':4,'aliases':['F']}}",
                true,
                false,
            ),
            (list, &list.replace("'int'", "'long'"), true, false),
            (price, &price.replace("'x'", "'y'"), false, false),
        ],
    );
}

#[test]
fn protobuf_follows_the_rules_of_updating_a_message() {
    let wrap = |body: &str| format!("syntax = \"proto3\"; message Bid {{ {body} }}");
    check(
        Format::Protobuf,
        wrap,
        &[
            ("int32 a = 1;", "uint64 renamed = 1; string b = 2;", true, true),
            ("int32 a = 1;", "optional int32 a = 1;", true, true),
            ("int32 a = 1;", "sint32 a = 1;", false, false),
            ("float a = 1;", "double a = 1;", false, false),
            ("string a = 1;", "repeated bytes a = 1;", true, true),
            ("int32 a = 1;", "repeated int32 a = 1;", false, false),
            ("int32 a = 1;", "E a = 1; enum E { X = 0; }", true, true),
            ("", "message Inner {}", true, false),
            (
                "A a = 1; message A {} message B {}",
                "B a = 1; message A {} message B {}",
                false,
                false,
            ),
            (
                "A a = 1; message A { int32 x = 1; }",
                "A a = 1; message A { string x = 1; }",
                false,
                false,
            ),
            ("map<string, int32> a = 1;", "map<string, int64> b = 1;", true, true),
            ("map<string, int32> a = 1;", "map<string, string> a = 1;", false, false),
            ("int32 a = 1;", "oneof o { int32 a = 1; int32 b = 2; }", true, true),
            ("int32 a = 1; int32 b = 2;", "oneof o { int32 a = 1; int32 b = 2; }", false, true),
            ("oneof o { int32 a = 1; }", "oneof o { int32 a = 1; int32 b = 2; }", true, false),
        ],
    );
    check(
        Format::Protobuf,
        str::to_owned,
        &[
            ("package a; message M {}", "package b; message M {}", false, false),
            ("message M {}", "message M { required int32 a = 1; }", false, false),
            (
                "message M { required int32 a = 1; }",
                "message M { optional int32 a = 1; }",
                true,
                false,
            ),
        ],
    );
}

#[test]
fn a_json_schema_is_compatible_if_it_accepts_all_that_the_other_did() {
    let tree = "{'$ref':'#/$defs/t','$defs':{'t':{'type':'object','properties':{'n':{'type':'integer'},'l':{'$ref':'#/$defs/t'}}}}}";
    let closed = "{'properties':{},'additionalProperties':false}";
    check(
        Format::Json,
        |it| it.replace('\'', "\""),
        &[
            ("{'type':'integer'}", "{'type':'number','title':'Price'}", true, false),
            ("{'type':'string'}", "{'type':['null','string']}", true, false),
            (
                "{'type':['string','null']}",
                "{'oneOf':[{'type':'null'},{'type':'string'},{'type':'array'}]}",
                true,
                false,
            ),
            ("{'type':'string'}", "{'oneOf':[{'type':'null'},{'type':'string'}]}", true, false),
            (
                "{'anyOf':[{'type':'null'},{'type':'string'}]}",
                "{'anyOf':[{'type':'string'},{'type':'null'}]}",
                true,
                true,
            ),
            ("{'enum':['a']}", "{'type':'string','enum':['a','b']}", true, false),
            ("{'minimum':1,'maxLength':3}", "{'exclusiveMinimum':0,'maxLength':4}", true, false),
            ("{'multipleOf':10}", "{'multipleOf':5}", true, false),
            ("{'pattern':'a'}", "{'pattern':'b'}", false, false),
            (
                "{'type':'object'}",
                "{'type':'object','properties':{'a':{'type':'string'}}}",
                false,
                true,
            ),
            (closed, &closed.replace("{}", "{'a':{'type':'string'}}"), true, false),
            (closed, "{}", true, false),
            ("{'required':['a']}", "{'required':['a','b']}", false, true),
            (
                "{'properties':{'a':{}}}",
                "{'properties':{'a':{'default':1}},'required':['a']}",
                true,
                true,
            ),
            ("{'items':{'type':'integer'}}", "{'items':{'type':'number'}}", true, false),
            (
                "{'items':[{'type':'integer'}],'additionalItems':false}",
                "{'items':{'type':'integer'}}",
                true,
                false,
            ),
            (
                "{'allOf':[{'minimum':1},{'maximum':5}]}",
                "{'allOf':[{'maximum':9},{'minimum':0}]}",
                true,
                false,
            ),
            (tree, &tree.replace("integer", "number"), true, false),
        ],
    );
}

#[test]
fn a_comparison_that_would_take_exponential_time_is_given_up() {
    let level = |n| {
        format!(
            r##""t{n}":{{"properties":{{"a":{{"$ref":"#/$defs/t{0}"}},"b":{{"$ref":"#/$defs/t{0}"}}}}}}"##,
            n + 1
        )
    };
    let text = format!(
        r##"{{"$ref":"#/$defs/t0","$defs":{{{},"t40":{{}}}}}}"##,
        Vec::from_iter((0..40).map(level)).join(",")
    );
    let [old, new] = [text.clone(), text.replace(r#""t40":{}"#, r#""t40":{"minimum":1}"#)]
        .map(|it| Contents::default().parse(Format::Json, &it, &[]).unwrap());
    assert!(!conflicts(Level::Backward, &new, &old, 1).is_empty());
}
