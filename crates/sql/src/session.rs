//! A session: the tables that it has been told of, its settings, and what each statement asks for.

use sqlparser::ast::{self, Ident, LimitClause, Query};
use sqlparser::tokenizer::Span;
use tagline_stream::JobSpec;

use crate::bind::{self, Relation, Tables};
use crate::error::{Result, SqlError, refuse};
use crate::expr::binding_as_format_21;
use crate::local::Select;
use crate::parse::{Setting, Statement, excerpt, parse, with_line_feeds};
use crate::plan::{FormerPlans, FormerResults, Node, Operator, Plan, Table, Version, Windows};
use crate::run::binary::{FORMAT_PARAM, KEY_FORMAT_PARAM};
use crate::run::{PLAN_PARAM, QUERY_PARAM};

/// The parser's trees are as deep as a statement is long, and it walks them by recursion.
const STACK_BYTES: usize = 512 << 20;
/// A job keeps so much of its statement's text.
const MAX_SHOWN_CHARS: usize = 10_000;
const UNKNOWN_FIRST_ROWS: &str = "the first rows by PROCTIME() cannot be told if the query also goes by their table's \
     WATERMARK, or behind the top-N of a window. Add a second column to ORDER BY, which makes it a result that changes";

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
    /// What its author should be told.
    pub warnings: Vec<String>,
    /// There are none if earlier releases refused the query.
    former_plans: Option<FormerPlans>,
    /// The newest version that its session can make.
    version: Version,
}

impl Insert {
    /// Whether a job with these parameters runs the same query.
    pub fn has_plan_of(&self, params: &tagline_stream::Params) -> bool {
        let is_same_text = params.get(QUERY_PARAM) == self.spec.params.get(QUERY_PARAM);
        params.get(PLAN_PARAM).is_some_and(|plan| {
            Version::of(plan) <= Some(self.version)
                && [FORMAT_PARAM, KEY_FORMAT_PARAM]
                    .iter()
                    .all(|&it| params.get(it) == self.spec.params.get(it))
                && (*plan == self.spec.params[PLAN_PARAM]
                    || self.former_plans.as_ref().is_some_and(|it| it.include(plan, is_same_text)))
        })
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
        if format >= Version::Third.format() {
            return Ok(&self.spec.params[PLAN_PARAM]);
        }
        let plan = self.former_plans.as_ref().map(|it| &it.second);
        plan.filter(|it| FormerResults::of(it, false).is_none()).ok_or(Version::Third.format())
    }
}

/// The tables, views and settings of one file or shell. None of them is stored in the cluster.
#[derive(Clone, Default)]
pub struct Session {
    tables: Tables,
    /// The same as earlier releases bound them.
    former_tables: Tables,
    spec: JobSpec,
    standbys: Option<u32>,
    taken_over: Vec<String>,
    is_batch: bool,
    /// It accepts what the releases with this version of plans accepted.
    version: Version,
}

impl Session {
    /// A session for each earlier version of plans, which accepts what is now refused. They are only for resuming jobs.
    pub fn of_earlier_releases() -> [Self; 2] {
        [Version::Second, Version::First].map(|version| Self { version, ..Self::default() })
    }

    /// Plans statements. If any is refused, the session stays as it was, and there is nothing to do.
    pub fn prepare(&mut self, text: &str) -> std::result::Result<Vec<Action>, SqlError> {
        let text = &with_line_feeds(text.strip_prefix('\u{feff}').unwrap_or(text));
        let mut next = self.clone();
        let prepare = || {
            let prepare = |(statement, span)| {
                let mut action = next.statement(statement, span).map_err(|it| it.or_at(span));
                if let Ok(Some(Action::Insert(insert))) = &mut action {
                    let shown = format!("{:.MAX_SHOWN_CHARS$}", excerpt(text, span));
                    insert.spec.params.insert(QUERY_PARAM.into(), shown);
                }
                action.transpose()
            };
            let statements = parse(text, self.version == Version::First)?;
            let all = || statements.into_iter().filter_map(prepare).collect::<Result<_>>();
            if self.version == Version::Third { all() } else { binding_as_format_21(all) }
        };
        let actions = std::thread::scope(|scope| {
            let thread =
                std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, prepare);
            thread.expect("a thread can be started").join().expect("planning does not panic")
        });
        actions.inspect(|_| *self = next).map_err(|error| error.within(text))
    }

    fn statement(&mut self, statement: Statement, span: Span) -> Result<Option<Action>> {
        match statement {
            Statement::CreateTable { name, if_not_exists, elements, mut options } => {
                if self.version == Version::First {
                    options.retain(|it| !["connector", "key.format"].contains(&it.name.as_str()));
                }
                self.create(&name, if_not_exists, |_| {
                    bind::table(&name, &elements, &options).map(|(rows, table)| (rows, Some(table)))
                })?;
            }
            Statement::CreateView { name, if_not_exists, query } => {
                self.create(&name, if_not_exists, |tables| Ok((tables.query(&query)?, None)))?
            }
            Statement::Drop { name, if_exists } => {
                self.former_tables.0.remove(&name.value.to_lowercase());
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
        bind: impl Fn(&Tables) -> Result<(Relation, Option<Table>)>,
    ) -> Result<()> {
        let (key, entry) = (name.value.to_lowercase(), bind(&self.tables)?);
        if self.tables.get(name).is_err() {
            let former = binding_as_format_21(|| bind(&self.former_tables));
            self.former_tables.0.extend(former.map(|it| (key.clone(), it)));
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
            "grace" | "horizon" | "marker-interval" => match humantime::parse_duration(&value) {
                Ok(_) => _ = self.spec.params.insert(name, value),
                Err(_) => return refuse(span, format!("'{name}' takes a time such as '10m'")),
            },
            "execution.runtime-mode" => match value.to_ascii_lowercase().as_str() {
                mode @ ("batch" | "streaming") => self.is_batch = mode == "batch",
                _ => return refuse(span, format!("'{name}' is 'streaming' or 'batch'")),
            },
            _ => {
                return refuse(
                    span,
                    "the settings are 'pipeline.name', 'tasks', 'partitions', 'standbys', 'take-over', 'grace', 'horizon', 'marker-interval' and 'execution.runtime-mode'",
                );
            }
        }
        Ok(())
    }

    fn query(
        &mut self,
        is_explained: bool,
        into: Option<(Ident, Vec<Ident>)>,
        mut query: Query,
        span: Span,
    ) -> Result<Action> {
        let limit = if into.is_none() { take_limit(&mut query) } else { None };
        let result = self.tables.query(&query)?;
        let plan = |root, sink, job: &str| {
            let plan = plan(root, sink, job, span)?;
            match plan.root.guesses_first_rows() && self.version > Version::First {
                true => refuse(span, UNKNOWN_FIRST_ROWS),
                false => Ok(plan),
            }
        };
        let explained = |plan: &Plan| {
            Action::Print([vec![plan.explain()], plan.unbounded_state()].concat().join("\n"))
        };
        let Some((name, columns)) = into else {
            let plan = plan(result.node, Table::default(), "select")?;
            if limit.is_some() && plan.root.is_updating() && !self.is_batch {
                return refuse(
                    span,
                    "this result changes, so it has no first rows for LIMIT to take",
                );
            }
            return Ok(if is_explained {
                explained(&plan)
            } else {
                let select =
                    Select::new(plan, &result.columns, limit, &self.spec.params, self.is_batch);
                Action::Select(Box::new(select))
            });
        };
        let Some(table) = self.tables.get(&name)?.1.clone() else {
            return refuse(name.span, format!("{name} is a view, which cannot be written"));
        };
        let (root, sink) = bind::fit(result, table, &name, &columns)?;
        let job = self.spec.name.clone().unwrap_or_else(|| sink.stream.clone());
        let former_plans = binding_as_format_21(|| {
            let table = self.former_tables.get(&name).ok()?.1.clone()?;
            let result = self.former_tables.query(&query).ok()?;
            let (root, sink) = bind::fit(result, table, &name, &columns).ok()?;
            Some(FormerPlans::new(plan(root.clone(), sink, &job).ok()?, root))
        });
        let plan = plan(root, sink, &job)?;
        // An earlier version of plans would drop the format.
        let reads_changes = !plan.debezium_streams().is_empty();
        let former_plans = former_plans.filter(|_| !reads_changes);
        if reads_changes && self.version < Version::Third {
            return refuse(span, "earlier releases did not read Debezium's change events");
        }
        if is_explained {
            return Ok(explained(&plan));
        } else if self.is_batch {
            return refuse(span, "a job never ends, so the mode 'batch' is only for a bare SELECT");
        }
        self.spec.name = None;
        let (stream, is_upsert, warnings) =
            (plan.sink.stream.clone(), !plan.sink.primary_key.is_empty(), plan.unbounded_state());
        let standbys = self.standbys;
        let mut spec =
            JobSpec { name: Some(job), standbys: standbys.unwrap_or(0), ..self.spec.clone() };
        spec.params.insert(PLAN_PARAM.into(), plan.to_stored(self.version));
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
            warnings,
            former_plans,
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
    root.prune(false);
    root.wait_for_first_rows();
    let is_session =
        |it: &&Node| matches!(it.operator, Operator::WindowAggregate(Windows::Sessions { .. }, _));
    let closes_sessions_at_once = root.all().iter().any(is_session);
    let rejects = format!("{job}-rejects");
    let plan = Plan { root, sink, rejects, rekeys_in_order: false, closes_sessions_at_once };
    Ok(Plan { rekeys_in_order: plan.rekeys_table(), ..plan })
}

fn take_limit(query: &mut Query) -> Option<usize> {
    let Some(LimitClause::LimitOffset {
        limit: Some(ast::Expr::Value(limit)),
        offset: None,
        limit_by,
    }) = &query.limit_clause
    else {
        return None;
    };
    let limit = limit.to_string().parse().ok().filter(|_| limit_by.is_empty())?;
    query.limit_clause = None;
    Some(limit)
}
