//! Starting a broker, and taking each client from its login to the end of its connection.

use std::convert::Infallible;
use std::sync::{Arc, Weak};

use futures::future::OptionFuture;
use tagline_log::{ADMISSION_TIME, OtherProtocol};
use tagline_metadata::SurveyRequest;
use tagline_metadata::protocol::JobLatency;
use tagline_security::Login;
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::mpsc;

use crate::api::{ClientContext, log_in, watch_leads};
use crate::broker::Broker;
use crate::cluster_survey;
use crate::compat::Library;
use crate::connection;
use crate::error::CloseReason;
use crate::host::Host;

impl Broker {
    /// Starts the broker's background work on the current runtime. That includes the `surveys` that
    /// other nodes ask for.
    pub fn open(host: Host, surveys: mpsc::Receiver<SurveyRequest>) -> Arc<Self> {
        let broker = Arc::new(Self::new(host));
        tokio::spawn(watch_leads(Arc::downgrade(&broker), broker.host.leading.clone()));
        tokio::spawn(cluster_survey::serve_other_nodes(Arc::downgrade(&broker), surveys));
        tokio::spawn(hear_workers(Arc::downgrade(&broker), broker.host.job_latencies.subscribe()));
        broker
    }

    /// Serves one client in the background, until either side hangs up.
    pub fn accept(self: &Arc<Self>, client: OtherProtocol) {
        self.host.threads.spawn(Arc::clone(self).serve(client));
    }

    async fn serve(self: Arc<Self>, client: OtherProtocol) {
        let (peer, slot) = (client.from.ip(), client.slot.clone());
        let ending = tokio::select! {
            biased;
            Err(ending) = self.admit_and_serve(client) => ending,
            () = slot.evicted() => CloseReason::Evicted,
        };
        if ending.blames_client() {
            tracing::info!(%peer, "hung up on a Kafka client: {ending}");
        } else {
            tracing::debug!(%peer, "a Kafka connection ended: {ending}");
        }
    }

    async fn admit_and_serve(&self, client: OtherProtocol) -> Result<Infallible, CloseReason> {
        let OtherProtocol { mut socket, from, slot, .. } = client;
        let (login, library) = match &self.host.gatekeeper {
            Some(gatekeeper) => {
                let login =
                    tokio::time::timeout(ADMISSION_TIME, log_in(&mut socket, self, gatekeeper));
                let (login, library) = login.await.map_err(|_| CloseReason::Idle)??;
                (Some(login), library)
            }
            None => (None, Library::default()),
        };
        slot.let_in();
        // Without a catalog, every topic would seem not to exist.
        if !self.await_catalog(1).await {
            return Err(CloseReason::CutOff);
        }
        let revoked = OptionFuture::from(login.as_ref().map(Login::revoked));
        let stopping = self.host.farewell.ending_of(&mut socket);
        let caller = ClientContext::new(self, from.ip(), slot.clone(), login, library);
        tokio::select! {
            biased;
            Some(()) = revoked => Err(CloseReason::Revoked),
            () = stopping => Err(CloseReason::Stopping),
            ending = connection::serve(socket, slot, &caller, self) => ending,
        }
    }
}

async fn hear_workers(broker: Weak<Broker>, mut reports: broadcast::Receiver<JobLatency>) {
    loop {
        match (reports.recv().await, broker.upgrade()) {
            (Err(RecvError::Closed), _) | (_, None) => return,
            (Ok(report), Some(broker)) => broker.accumulator.note_job_latency(&report),
            (Err(RecvError::Lagged(_)), _) => {}
        }
    }
}
