//! Asking Linux to run a thread soon after it wakes.
//!
//! A commit passes through several threads, each of which works for a moment and sleeps again. If one is
//! woken on a core that is busy, it normally waits until the running thread's time slice ends. Since
//! Linux 6.12 any thread may ask for a shorter slice, and then goes first. It gets no more of the CPU
//! in all, so this needs no privilege. Older kernels ignore it.

/// Gives the calling thread the shortest time slice, if it has the ordinary scheduling policy.
#[allow(unsafe_code, reason = "no library wraps these calls; see journal/commit-path.md")]
pub(crate) fn ask_for_short_time_slice() {
    const SLICE_NS: u64 = 100_000;
    const THIS_THREAD: libc::pid_t = 0;
    let size = size_of::<libc::sched_attr>() as libc::c_uint;
    // SAFETY: The structure has only integers, so all zeros is a value of it. The kernel writes at most
    // `size` bytes to it and notes that size in it, and then reads no more than that.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, THIS_THREAD, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, THIS_THREAD, &raw mut attributes, 0);
        }
    }
}
