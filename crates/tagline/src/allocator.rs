//! The program's allocator: mimalloc, and a thread that touches fresh memory before anybody needs it.
//!
//! The heap is made of huge pages. Whoever touches one first waits while the kernel clears all of it. In a
//! virtual machine the host must find the memory too, and that has stopped a thread for 8 to 27 ms, once a second
//! while its state grew. A heap grows upwards, so the first allocation in one huge page has the next ones
//! prepared. See `journal/latency-tail.md`.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::Thread;

use mimalloc::MiMalloc;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const PAGES_AHEAD: usize = 2;

/// Whether anything has been allocated in each huge page, by its number modulo a terabyte's worth.
static IS_USED: [AtomicBool; 1 << 19] = [const { AtomicBool::new(false) }; _];
/// The numbers of pages that have just come into use, or zeros. If one is overwritten, that only costs a wait.
static NEWLY_USED: [AtomicUsize; 61] = [const { AtomicUsize::new(0) }; _];
static PREPARER: OnceLock<Thread> = OnceLock::new();

pub struct Allocator;

// SAFETY: Each method passes its arguments to mimalloc and gives back its result. Nothing else in it allocates.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        noted(unsafe { MiMalloc.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        noted(unsafe { MiMalloc.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        noted(unsafe { MiMalloc.realloc(start, layout, bytes) }, bytes)
    }

    #[inline]
    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(start, layout) }
    }
}

#[inline]
fn is_used(page: usize) -> &'static AtomicBool {
    &IS_USED[page % IS_USED.len()]
}

#[inline]
fn noted(start: *mut u8, bytes: usize) -> *mut u8 {
    let page = (start.addr() + bytes - 1) / HUGE_PAGE_BYTES;
    if !is_used(page).load(Relaxed) && !start.is_null() {
        note_first_use(page);
    }
    start
}

#[cold]
fn note_first_use(page: usize) {
    is_used(page).store(true, Relaxed);
    NEWLY_USED[page % NEWLY_USED.len()].store(page, Relaxed);
    PREPARER.get().inspect(|thread| thread.unpark());
}

/// Starts the thread. Without it, this allocator is plain mimalloc.
pub fn prepare_memory_ahead() {
    let prepare = || {
        loop {
            let used = NEWLY_USED.iter().map(|it| it.swap(0, Relaxed)).filter(|&page| page > 0);
            let next = used.flat_map(|page| page + 1..=page + PAGES_AHEAD);
            next.filter(|&page| !is_used(page).load(Relaxed)).for_each(populate);
            std::thread::park();
        }
    };
    if let Ok(thread) = std::thread::Builder::new().name("prefault".into()).spawn(prepare) {
        PREPARER.get_or_init(|| thread.thread().clone());
    }
}

fn populate(page: usize) {
    let start = std::ptr::without_provenance_mut(page * HUGE_PAGE_BYTES);
    // SAFETY: This advice changes no byte. It only fails where nothing writable is mapped, or before Linux 5.14.
    _ = unsafe { libc::madvise(start, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}
