//! The store, through its public interface, on simulated and real disks.

mod backups;
mod damage;
mod files;
mod format;
mod harness;
mod index_damage;
mod model;
mod reading;
mod replay;
mod scrubbing;
mod space;
mod stalled_logs;
mod writing;
