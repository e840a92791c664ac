//! The store, through its public interface, on simulated and real disks.

mod backups;
mod damage;
mod files;
mod format;
mod model;
mod reading;
mod replay;
mod rig;
mod space;
mod writing;
