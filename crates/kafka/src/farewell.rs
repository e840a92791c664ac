//! Seeing clients off before a planned stop, so that none backs off or waits for metadata.

use std::time::Duration;

use parking_lot::Mutex;
use tagline_log::Socket;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The least time for which a node that leads nothing goes on telling clients who does.
const LEAST_STAY: Duration = Duration::from_millis(200);
const MOST_STAY: Duration = Duration::from_secs(5);
/// It stays until it has had to send no producer elsewhere for this long.
const QUIET_TIME: Duration = Duration::from_secs(1);

/// What a broker and the program that will stop it share.
#[derive(Default)]
pub struct Farewell {
    last_redirect: Mutex<Option<Instant>>,
    is_over: watch::Sender<bool>,
}

impl Farewell {
    /// Call this once the node leads nothing. It ends with every Kafka connection closed.
    ///
    /// A producer follows a hint for one partition at a time. For any that it has not written to before the
    /// node is gone, it needs metadata, which it may ask for only every few seconds.
    pub async fn see_clients_off(&self) {
        let stay = async {
            sleep(LEAST_STAY).await;
            while let Some(end) = self.quiet_at().filter(|&end| end > Instant::now()) {
                sleep_until(end).await;
            }
        };
        _ = timeout(MOST_STAY, stay).await;
        self.is_over.send_replace(true);
        _ = timeout(LEAST_STAY, self.is_over.closed()).await;
    }

    fn quiet_at(&self) -> Option<Instant> {
        self.last_redirect.lock().map(|last| last + QUIET_TIME)
    }

    pub(crate) fn note_redirect(&self) {
        *self.last_redirect.lock() = Some(Instant::now());
    }

    /// Ends when the connection is to be closed, which then resets it.
    ///
    /// A client keeps an idle connection across the node's restart. After a reset its next write fails, and
    /// it dials again at once. After an orderly close only the answer is missing, and it backs off first.
    pub(crate) fn ending_of(&self, socket: &mut Socket) -> impl Future<Output = ()> + use<> {
        let mut is_over = self.is_over.subscribe();
        socket.reset_on_close_if(is_over.clone());
        async move { _ = is_over.wait_for(|&it| it).await }
    }
}
