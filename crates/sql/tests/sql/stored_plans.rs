//! Jobs whose plans are of the first version.

use serde_json::json;
use tagline_sql::{Action, PLAN_PARAM, SQL, Session};
use tagline_stream::Rehearsal;

use crate::harness::{contents, spec};

#[test]
fn an_old_job_computes_what_it_may_retract_as_it_always_has() {
    let sql = |key| {
        format!(
            "CREATE TABLE t (k INT {key}, p DECIMAL(38, 18)); CREATE TABLE r (k INT PRIMARY KEY, n DECIMAL(9, 2));
             INSERT INTO r SELECT 1, SUM(p * p) FROM t"
        )
    };
    for (version, sum) in [("2.", "404.00"), ("1.", "4.00")] {
        let mut spec = spec(&sql("PRIMARY KEY"));
        spec.params.get_mut(PLAN_PARAM).unwrap().replace_range(..2, version);
        let mut job = Rehearsal::with(SQL, &spec).unwrap();
        for p in [2, 20] {
            job.send("t", "", &json!({"k": p, "p": p}));
        }
        assert_eq!(contents(job.take_records("r")), [format!(r#"{{"k":1,"n":{sum}}}"#)]);
    }
    for (key, format) in [("", None), ("PRIMARY KEY", Some(21))] {
        let actions = Session::default().prepare(&sql(key)).unwrap();
        assert!(matches!(&actions[..], [Action::Insert(it)] if it.needed_format() == format));
    }
}
