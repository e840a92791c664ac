//! A session: the tables that it has been told of, its settings, and what each statement asks for.

use std::collections::BTreeMap;
use std::time::Duration;

use sqlparser::ast::{Ident, Query};
use sqlparser::tokenizer::Span;
use tagline_stream::schema::SchemaTexts;
use tagline_stream::{JobSpec, UNCLEAR_UNIT, has_unclear_unit};

use crate::bind::{self, Order, Relation, Startup, StreamSchema, Tables};
use crate::error::{Result, SqlError, refuse};
use crate::local::Select;
use crate::parse::{Setting, Statement, excerpt, parse, with_line_feeds};
use crate::plan::{Node, Operator, Plan, Table, Version, Windows};
use crate::run::binary::{FORMAT_PARAM, KEY_FORMAT_PARAM};
use crate::run::{PLAN_PARAM, QUERY_PARAM, TTL_PARAM};
use crate::value::Zone;

/// The parser's trees are as deep as a statement is long, and it walks them by recursion.
const STACK_BYTES: usize = 512 << 20;
/// A job keeps so much of its statement's text.
const MAX_SHOWN_CHARS: usize = 10_000;
const UNKNOWN_FIRST_ROWS: &str = "the first rows by PROCTIME() cannot be told if the query also goes by their table's \
     WATERMARK, or behind the top-N of a window. Add a second column to ORDER BY, which makes it a result that changes";
const UNKNOWN_ARRIVAL: &str = "OVER cannot go by PROCTIME() if the query also goes by its table's WATERMARK. Order by that instead";
const TWO_TIMES: &str = "state cannot expire in a query that goes by the WATERMARK of some of its tables and not of others. \
     Make two jobs of it, or SET 'table.exec.state.ttl' = '0'";

/// What the caller of [`Session::prepare`] is to do.
pub enum Action {
    /// Show this text.
    Print(String),
    /// Start a job.
    Insert(Box<Insert>),
    /// Run a query, and show its rows.
    Select(Box<Select>),
}

/// A job of the kind [`SQL`](crate::SQL).
pub struct Insert {
    /// Its name, its size and its parameters.
    pub spec: JobSpec,
    /// The stream that it writes.
    pub stream: String,
    /// Whether it upserts, so that the stream should be compacted.
    pub is_upsert: bool,
    /// The standbys that were set. Without that setting, a job that is resumed keeps those that it had.
    pub standbys: Option<u32>,
    /// The stream that gets its rejects.
    pub rejects: String,
    /// The streams that it may write although producers would then be shut out.
    pub taken_over: Vec<String>,
    /// Where it starts in each stream that need not be read whole, unless it goes on there from another job.
    pub startups: BTreeMap<String, Startup>,
    /// What its author should be told.
    pub warnings: Vec<String>,
    plan: Plan,
    /// Whether its text and its tables say all that it does, since it names no view and is not cut short.
    is_said_by_text: bool,
    /// That of release 0.6.0, in which rows that expire have no hidden keys.
    third_version_plan: String,
    /// The newest version that its session can make.
    version: Version,
}

impl Insert {
    /// Whether a job with these parameters runs the same query.
    pub fn has_plan_of(&self, params: &tagline_stream::Params) -> bool {
        let is_same = |name| params.get(name) == self.spec.params.get(name);
        params.get(PLAN_PARAM).is_some_and(|plan| {
            Version::of(plan) <= Some(self.version)
                && is_same(FORMAT_PARAM)
                && is_same(KEY_FORMAT_PARAM)
                && (Version::is_same_layout(plan, &self.spec.params[PLAN_PARAM])
                    || *plan == self.third_version_plan
                    || self.plan.was_stored_as(plan)
                    || self.has_only_text_of(params))
        })
    }

    /// Whether a job with these parameters has its text and its tables, and a plan that a release before 0.6.0 has made
    /// otherwise. A change in how a column is computed may then go unnoticed.
    pub fn has_only_text_of(&self, params: &tagline_stream::Params) -> bool {
        let is_alike = |it: &String| !self.plan.was_stored_as(it) && self.plan.has_tables_of(it);
        self.is_said_by_text
            && params.get(QUERY_PARAM) == self.spec.params.get(QUERY_PARAM)
            && params.get(PLAN_PARAM).is_some_and(is_alike)
    }

    /// Whether it writes its keys as Avro or Protobuf. Their partitions then go by their JSON, and not by their bytes.
    pub fn has_binary_keys(&self) -> bool {
        self.spec.params.contains_key(KEY_FORMAT_PARAM)
    }

    /// Whether a job with these parameters has the values of all that the statement's session has set.
    pub fn has_settings_of(&self, params: &tagline_stream::Params) -> bool {
        let mut settings = self
            .spec
            .params
            .iter()
            .filter(|it| ![PLAN_PARAM, QUERY_PARAM].contains(&it.0.as_str()));
        settings.all(|(name, value)| params.get(name) == Some(value))
    }

    /// The plan for a new job in a cluster of this format, or else the format that it needs.
    pub fn plan_for(&self, format: u32) -> std::result::Result<&String, u32> {
        let plan = &self.spec.params[PLAN_PARAM];
        let needed = Version::of(plan).expect("it was just stored").format();
        if format < needed { Err(needed) } else { Ok(plan) }
    }
}

/// The tables, views and settings of one file or shell. None of them is stored in the cluster.
#[derive(Clone, Default)]
pub struct Session {
    tables: Tables,
    spec: JobSpec,
    standbys: Option<u32>,
    taken_over: Vec<String>,
    is_batch: bool,
    /// After how long state expires, if it does.
    ttl: Option<Duration>,
    /// There is none for UTC.
    zone: Option<Zone>,
    /// By the names of streams.
    schemas: BTreeMap<String, StreamSchema>,
    /// It accepts what the releases with this version of plans accepted.
    version: Version,
}

impl Session {
    /// Sessions that accept what 0.6.0 did, and the syntax that 0.4.0 did. They are only for resuming jobs.
    pub fn of_earlier_releases() -> [Self; 2] {
        [Version::Third, Version::First].map(|version| Self { version, ..Self::default() })
    }

    /// The streams whose schemas the tables in these statements would take their columns from.
    pub fn schemas_wanted_by(text: &str) -> Vec<String> {
        let text = cleaned(text);
        let stream = |(statement, _)| match statement {
            Statement::CreateTable { name, elements, options, .. } => {
                let (stream, wants_schema) = bind::stream_of(&name, &elements, &options);
                wants_schema.then(|| stream.into())
            }
            _ => None,
        };
        on_large_stack(|| parse(&text, false).into_iter().flatten().filter_map(stream).collect())
    }

    /// Gives it the schema of a stream's values, and for Protobuf their message unless that is the first.
    pub fn add_schema(&mut self, stream: &str, schema: SchemaTexts, message: Option<String>) {
        self.schemas.insert(stream.into(), (schema, message));
    }

    /// Plans statements. If any is refused, the session stays as it was, and there is nothing to do.
    pub fn prepare(&mut self, text: &str) -> std::result::Result<Vec<Action>, SqlError> {
        let text = &cleaned(text);
        let mut next = self.clone();
        let prepare = || {
            bind::set_zone(self.zone);
            let prepare = |(statement, span)| {
                let mut action = next.statement(statement, span).map_err(|it| it.or_at(span));
                if let Ok(Some(Action::Insert(insert))) = &mut action {
                    let shown = format!("{:.MAX_SHOWN_CHARS$}", excerpt(text, span));
                    insert.is_said_by_text =
                        shown.chars().count() < MAX_SHOWN_CHARS && !next.may_name_a_view(&shown);
                    insert.spec.params.insert(QUERY_PARAM.into(), shown);
                }
                action.transpose()
            };
            let statements = parse(text, self.version == Version::First)?;
            statements.into_iter().filter_map(prepare).collect::<Result<_>>()
        };
        let actions = on_large_stack(prepare);
        actions.inspect(|_| *self = next).map_err(|error| error.within(text))
    }

    fn may_name_a_view(&self, statement: &str) -> bool {
        let statement = statement.to_lowercase();
        let mut views = self.tables.0.iter().filter(|(_, (_, table))| table.is_none());
        views.any(|(name, _)| name.contains('`') || statement.contains(name))
    }

    fn statement(&mut self, statement: Statement, span: Span) -> Result<Option<Action>> {
        match statement {
            Statement::CreateTable { name, if_not_exists, elements, mut options } => {
                if self.version == Version::First {
                    options.retain(|it| !["connector", "key.format"].contains(&it.name.as_str()));
                }
                let (stream, wants_schema) = bind::stream_of(&name, &elements, &options);
                let schema = self.schemas.get(stream).filter(|_| wants_schema).cloned();
                self.create(&name, if_not_exists, |_| {
                    let (rows, table) = bind::table(&name, &elements, &options, schema.as_ref())?;
                    Ok((rows, Some(table)))
                })?;
            }
            Statement::CreateView { name, if_not_exists, query } => {
                self.create(&name, if_not_exists, |tables| Ok((tables.query(&query)?, None)))?
            }
            Statement::Drop { name, if_exists } => {
                if self.tables.0.remove(&name.value.to_lowercase()).is_none() && !if_exists {
                    return refuse(name.span, format!("there is no table or view {name}"));
                }
            }
            Statement::Set(setting) => self.set(setting)?,
            Statement::ShowTables => {
                return Ok(Some(Action::Print(
                    Vec::from_iter(self.tables.0.keys().cloned()).join("\n"),
                )));
            }
            Statement::Describe(name) => {
                let columns = self
                    .tables
                    .get(&name)?
                    .0
                    .columns
                    .iter()
                    .map(|it| format!("{} {}", it.name, it.ty));
                return Ok(Some(Action::Print(Vec::from_iter(columns).join("\n"))));
            }
            Statement::Query { is_explained, into, query } => {
                return self.query(is_explained, into, *query, span).map(Some);
            }
        }
        Ok(None)
    }

    fn create(
        &mut self,
        name: &Ident,
        if_not_exists: bool,
        bind: impl FnOnce(&Tables) -> Result<(Relation, Option<Table>)>,
    ) -> Result<()> {
        let (key, entry) = (name.value.to_lowercase(), bind(&self.tables)?);
        if self.tables.get(name).is_err() {
            self.tables.0.insert(key, entry);
        } else if !if_not_exists {
            let reason = format!("there is a table or view {name} already; DROP it first");
            return refuse(name.span, reason);
        }
        Ok(())
    }

    fn set(&mut self, Setting { name, value, span }: Setting) -> Result<()> {
        let count = || {
            value
                .trim()
                .parse()
                .map_err(|_| SqlError::new(span, format!("'{name}' takes a whole number")))
        };
        match name.as_str() {
            "pipeline.name" => self.spec.name = Some(value),
            "tasks" => self.spec.tasks = Some(count()?),
            "partitions" => self.spec.partitions = Some(count()?),
            "standbys" => self.standbys = Some(count()?),
            "take-over" => self.taken_over = value.split(',').map(|it| it.trim().into()).collect(),
            "grace" | "horizon" | "marker-interval" | "table.exec.state.ttl"
                if self.version >= Version::Fourth && has_unclear_unit(&value) =>
            {
                return refuse(span, UNCLEAR_UNIT);
            }
            "grace" | "horizon" | "marker-interval" => match humantime::parse_duration(&value) {
                Ok(_) => _ = self.spec.params.insert(name, value),
                Err(_) => return refuse(span, format!("'{name}' takes a time such as '10m'")),
            },
            // As in Flink, a bare number is milliseconds, and zero turns it off.
            "table.exec.state.ttl" => {
                let ttl = value.trim().parse().map(Duration::from_millis);
                match ttl.or_else(|_| humantime::parse_duration(&value)) {
                    Ok(ttl) => self.ttl = Some(ttl).filter(|it| it.as_millis() > 0),
                    Err(_) => return refuse(span, format!("'{name}' takes a time such as '36h'")),
                }
            }
            "table.local-time-zone" => {
                let zone = Zone::named(&value).map_err(|why| SqlError::new(span, why))?;
                let zone = Some(zone).filter(|it| !it.is_utc());
                if zone != self.zone && !self.tables.0.is_empty() {
                    return refuse(
                        span,
                        "a table keeps the time zone that it was created in, so set that first",
                    );
                }
                self.zone = zone;
                bind::set_zone(zone);
            }
            "execution.runtime-mode" => match value.to_ascii_lowercase().as_str() {
                mode @ ("batch" | "streaming") => self.is_batch = mode == "batch",
                _ => return refuse(span, format!("'{name}' is 'streaming' or 'batch'")),
            },
            _ => {
                return refuse(
                    span,
                    "the settings are 'pipeline.name', 'tasks', 'partitions', 'standbys', 'take-over', 'grace', 'horizon', 'marker-interval', 'table.exec.state.ttl', 'table.local-time-zone' and 'execution.runtime-mode'",
                );
            }
        }
        Ok(())
    }

    /// The settings that are parameters of the job with this plan.
    fn params_for(&self, plan: &Plan) -> tagline_stream::Params {
        let ttl = self.ttl.filter(|_| plan.expires).map(humantime::format_duration);
        self.spec
            .params
            .clone()
            .into_iter()
            .chain(ttl.map(|it| (TTL_PARAM.into(), it.to_string())))
            .collect()
    }

    fn query(
        &mut self,
        is_explained: bool,
        into: Option<(Ident, Vec<Ident>)>,
        query: Query,
        span: Span,
    ) -> Result<Action> {
        let (result, order) = match self.tables.ordered(&query)? {
            (rows, order) if into.is_none() && (self.is_batch || order.keys.is_empty()) => {
                (rows, order)
            }
            (rows, order) => (order.apply(rows, &query)?, Order::default()),
        };
        let plan = |root, sink, job: &str| {
            let mut plan = plan(root, sink, job, span)?;
            plan.expires = self.ttl.is_some() && !self.is_batch && plan.can_expire();
            match plan.root.guesses_first_rows() && self.version > Version::First {
                true => refuse(span, UNKNOWN_FIRST_ROWS),
                false if plan.expires_by_two_times() => refuse(span, TWO_TIMES),
                false if plan.root.lacks_order_of_arrival() => refuse(span, UNKNOWN_ARRIVAL),
                false if self.version < Version::Fourth => Ok(plan),
                false => plan.check_needs().map(|()| plan).or_else(|why| refuse(span, why)),
            }
        };
        let explained = |plan: &Plan| {
            Action::Print([vec![plan.explain()], plan.unbounded_state()].concat().join("\n"))
        };
        let Some((name, columns)) = into else {
            let mut plan = plan(result.node, Table::default(), "select")?;
            plan.tell_expiring_rows_apart();
            plan.choose_version();
            if (order.limit.is_some() || order.offset > 0)
                && plan.root.is_updating()
                && !self.is_batch
            {
                return refuse(
                    span,
                    "this result changes, so it has no first rows for LIMIT to take",
                );
            }
            return Ok(if is_explained {
                explained(&plan)
            } else {
                let settings = self.params_for(&plan);
                let select = Select::new(plan, &result.columns, order, &settings, self.is_batch);
                Action::Select(Box::new(select))
            });
        };
        let Some(table) = self.tables.get(&name)?.1.clone() else {
            return refuse(name.span, format!("{name} is a view, which cannot be written"));
        };
        let (root, sink) = bind::fit(result, table, &name, &columns)?;
        let job = self.spec.name.clone().unwrap_or_else(|| sink.stream.clone());
        let mut plan = plan(root, sink, &job)?;
        let third_version_plan = plan.to_stored(Version::Third);
        if self.version >= Version::Fourth {
            plan.tell_expiring_rows_apart();
            plan.choose_version();
        }
        if is_explained {
            return Ok(explained(&plan));
        } else if self.is_batch {
            return refuse(span, "a job never ends, so the mode 'batch' is only for a bare SELECT");
        }
        self.spec.name = None;
        let (stream, is_upsert, mut warnings) =
            (plan.sink.stream.clone(), !plan.sink.primary_key.is_empty(), plan.unbounded_state());
        warnings
            .extend(plan.check_needs().err().map(|it| format!("a new job would be refused: {it}")));
        let standbys = self.standbys;
        let mut spec =
            JobSpec { name: Some(job), standbys: standbys.unwrap_or(0), ..self.spec.clone() };
        spec.params = self.params_for(&plan);
        spec.params.insert(PLAN_PARAM.into(), plan.to_stored(self.version.max(Version::Third)));
        let formats =
            [(FORMAT_PARAM, plan.sink.format), (KEY_FORMAT_PARAM, plan.sink.key_encoding)];
        for (param, format) in formats.into_iter().filter(|it| it.1 != Default::default()) {
            spec.params.insert(param.into(), format.to_string());
        }
        Ok(Action::Insert(Box::new(Insert {
            spec,
            stream,
            is_upsert,
            standbys,
            rejects: plan.rejects.clone(),
            taken_over: self.taken_over.clone(),
            startups: plan.root.startups(),
            warnings,
            plan,
            is_said_by_text: false,
            third_version_plan,
            version: self.version,
        })))
    }
}

fn plan(mut root: Node, sink: Table, job: &str, span: Span) -> Result<Plan> {
    bind::check_limits(&root).map_err(|why| SqlError::new(span, why))?;
    if let Some(table) =
        root.versioned_tables().find(|it| root.tables().any(|other| other.stream == it.stream))
    {
        let reason = format!(
            "this query reads {} both with and without FOR SYSTEM_TIME AS OF",
            table.stream
        );
        return refuse(span, reason);
    }
    let tables = Vec::from_iter(root.tables().chain(root.versioned_tables()));
    if let Some(table) = tables
        .iter()
        .find(|it| tables.iter().any(|other| other.stream == it.stream && other != *it))
    {
        return refuse(
            span,
            format!(
                "this query reads the stream {} as two different tables; use one, and views of it",
                table.stream
            ),
        );
    } else if tables.iter().any(|it| it.stream == sink.stream) {
        return refuse(span, "a query cannot write a stream that it reads");
    }
    root.prune();
    root.wait_for_first_rows();
    let is_session =
        |it: &&Node| matches!(it.operator, Operator::WindowAggregate(Windows::Sessions { .. }, _));
    let closes_sessions_at_once = root.all().iter().any(is_session);
    let rejects = format!("{job}-rejects");
    let plan = Plan {
        root,
        sink,
        rejects,
        rekeys_in_order: false,
        closes_sessions_at_once,
        expires: false,
        is_of_fourth_version: false,
    };
    Ok(Plan { rekeys_in_order: plan.rekeys_table(), ..plan })
}

fn cleaned(text: &str) -> String {
    with_line_feeds(text.strip_prefix('\u{feff}').unwrap_or(text))
}

fn on_large_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
        thread.expect("a thread can be started").join().expect("planning does not panic")
    })
}
