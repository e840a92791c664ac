//! One connection to Postgres, and a watch that ends any wait for an answer that will not come.
//!
//! Its statements have no names. Behind a pooler, the next transaction may run in a session where a
//! name means another client's statement.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{join3, select};
use tokio::time::{sleep, timeout};
use tokio_postgres::types::{Oid, ToSql, Type};
use tokio_postgres::{Client, Config, Error, Row};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{Address, application_name};
use crate::sink::Stop;

/// A server has this long to accept a connection. After as long, a call is looked into.
const PATIENCE: Duration = Duration::from_secs(5);
/// A connection that is no longer needed has this long to close in good order.
const CLOSING_TIME: Duration = Duration::from_secs(1);

/// A session that has long been waiting for its client does not get what the client sends.
const FIND_WORKING: &str = "
    SELECT FROM pg_stat_activity WHERE application_name = $1
    AND (wait_event = 'ClientRead' AND state_change < now() - interval '10s') IS NOT TRUE";

/// One address of one host.
pub struct Server {
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

/// It ends when it is dropped, even if calls are unanswered.
pub struct Connection {
    client: Client,
    _is_needed: oneshot::Sender<()>,
}

/// A task's connection.
pub struct Session {
    connection: Connection,
    calls: Rc<Calls>,
}

#[derive(Default)]
struct Calls {
    begun: Cell<u64>,
    ended: Cell<u64>,
}

impl Server {
    pub async fn connect(&self, name: &str) -> anyhow::Result<Connection> {
        let mut config = self.config.clone();
        let connecting = config.application_name(name).connect(self.tls.clone());
        let (client, socket) =
            timeout(PATIENCE, connecting).await.context("it does not answer")??;
        let (is_needed, dropped) = oneshot::channel();
        tokio::spawn(async move {
            select(pin!(socket), pin!(dropped.then(|_| sleep(CLOSING_TIME)))).await;
        });
        Ok(Connection { client, _is_needed: is_needed })
    }

    /// A call may take any time, as when it waits for a lock, so long as the server shows it at work.
    async fn watch(self, calls: Rc<Calls>, name: String) -> Result<Infallible, Stop> {
        loop {
            let (begun, ended) = (calls.begun.get(), calls.ended.get());
            let is_waiting = || begun > ended && calls.ended.get() == ended;
            sleep(PATIENCE).await;
            if is_waiting() && !self.is_working_for(&name).await && is_waiting() {
                return Err(Stop::Failed("Postgres does not answer".into()));
            }
        }
    }

    /// A refusal, as for too many connections, shows at least that the server is alive.
    async fn is_working_for(&self, name: &str) -> bool {
        let ask = async {
            let connection = self.connect("tagline sink check").await?;
            let session = Session { connection, calls: Rc::default() };
            let found = timeout(PATIENCE, session.query_as_login(FIND_WORKING, &[&name])).await??;
            anyhow::Ok(!found.is_empty())
        };
        ask.await.unwrap_or_else(|it| it.downcast_ref().and_then(Error::as_db_error).is_some())
    }
}

/// A parameter of one of the sink's own statements.
pub trait Parameter {
    fn typed(&self) -> (&(dyn ToSql + Sync), Type);
}

macro_rules! parameters {
    ($($rust:ty => $postgres:ident),*) => {$(
        impl Parameter for $rust {
            fn typed(&self) -> (&(dyn ToSql + Sync), Type) {
                (self, Type::$postgres)
            }
        }
    )*};
}

parameters!(Oid => OID, i64 => INT8, String => TEXT, &str => TEXT, Vec<Option<i64>> => INT8_ARRAY);
parameters!(Vec<i32> => INT4_ARRAY, Vec<i64> => INT8_ARRAY, Vec<String> => TEXT_ARRAY);

impl Session {
    /// Gives the session, and a future that fails once the server has stopped answering it.
    pub async fn connect(
        address: &Address,
        password: &[u8],
        fence: u64,
    ) -> Result<(Self, impl Future<Output = Result<Infallible, Stop>> + use<>), Stop> {
        let name = application_name(fence);
        let connected = address.connect(password, &name).await;
        let (server, connection) = connected
            .map_err(|error| Stop::Failed(format!("cannot connect to {address}: {error:#}")))?;
        let calls = Rc::<Calls>::default();
        Ok((Self { connection, calls: calls.clone() }, server.watch(calls, name)))
    }

    /// Makes a call under the watch.
    pub async fn call<T>(&self, call: impl AsyncFnOnce(&Client) -> T) -> T {
        self.calls.begun.update(|it| it + 1);
        let outcome = call(&self.connection.client).await;
        self.calls.ended.update(|it| it + 1);
        outcome
    }

    pub async fn query(&self, sql: &str, values: &[&dyn Parameter]) -> Result<Vec<Row>, Error> {
        let values = Vec::from_iter(values.iter().map(|it| it.typed()));
        self.call(async |client| client.query_typed(sql, &values).await).await
    }

    /// Sessions belong to the user who logged in, and not to a role that this user acts as.
    pub async fn query_as_login(
        &self,
        sql: &str,
        values: &[&dyn Parameter],
    ) -> Result<Vec<Row>, Error> {
        let begin = self.batch_execute("BEGIN; SET LOCAL ROLE NONE");
        let (begun, rows, ended) =
            join3(begin, self.query(sql, values), self.batch_execute("COMMIT")).await;
        begun.and(ended).and(rows)
    }

    /// Gives the number of rows.
    pub async fn execute(&self, sql: &str, values: &[&dyn Parameter]) -> Result<u64, Error> {
        let values = Vec::from_iter(values.iter().map(|it| it.typed()));
        self.call(async |client| client.execute_typed(sql, &values).await).await
    }

    pub async fn batch_execute(&self, sql: &str) -> Result<(), Error> {
        self.call(async |client| client.batch_execute(sql).await).await
    }
}
