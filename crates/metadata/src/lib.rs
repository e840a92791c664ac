//! What a cluster knows about itself, and who decides it.
//!
//! The [`Catalog`] lists nodes, shards, streams, jobs and who runs which task. It is a tag on the
//! control shard, written only by the controller, which runs on that shard's leader. Nothing here
//! is on the data path: with the control shard down, nothing changes, and everything goes on.

mod admin;
pub mod catalog;
mod confirmed_catalog;
mod edit;
mod entry;
mod input_report;
pub mod lag;
mod lookup;
mod partitioning;
mod pause_probe;
pub mod protocol;
mod reach;
mod reassignment;
mod record_filter;
mod record_text;
mod report;
mod rolling_restart;
mod saved_file;
mod schema_request;
mod shortages;
mod sought_starts;
pub mod status;
pub mod stopped_jobs;
mod survey_request;
mod tick_note;
pub mod ticker;
mod viewer;
mod worker_session;

pub use protocol::{SizeReport, StreamSize};

pub use admin::{Admin, AdminError, NotRunning};
pub use catalog::*;
pub use confirmed_catalog::ConfirmedCatalog;
pub use edit::{Addition, Edit, Evolution, Rejection, ReplacementPlan, RescalePlan, check_name};
pub use entry::Entry;
pub use input_report::{Incident, Incidents, InputReport, PartitionWatermark};
pub use lookup::*;
pub use partitioning::{KeyPlacement, Partitioner};
pub use reach::Reach;
pub use reassignment::Movable;
pub use record_filter::RecordFilter;
pub use record_text::{KeyAndValue, RecordText};
pub use saved_file::SavedFile;
pub use schema_request::*;
pub use sought_starts::{Seeker, SoughtStarts};
pub use survey_request::SurveyRequest;
pub use tick_note::{Need, RoomNotice, TickNote};
pub use viewer::Viewer;
pub use worker_session::WorkerSession;

use protocol::{Reply, Request, WorkerHeartbeat};

pub use report::*;
