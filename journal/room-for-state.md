# What a job gives up when disks are short of room

## The problem

Age stands still while producers are refused, so [state that fills the disks never expires](bugs/young-state-fills-the-disk-for-good.md). `status` then advised a shorter retention, which frees no state.
Remembering charges for a horizon adds state that grows for a day or more, so full disks became more likely.

## The decision

A job gives up only what it never promised, and then producers are refused. Dropping promised state is the user's choice, `when-full=shorten`. `status` forecasts the filling, and names the cure.

The decision is a *notice* in a tick. So it has a place among the records, and a replay drops the same entries. What goes is found from the floor's offers, which depend only on the input, and not from blocks, which depend on where commits fell.

| Option | Why not |
| --- | --- |
| Drop promised state by default. | In a trial another stream filled the disk, and the audit failed for 77 ids. |
| Let impressions age while only they are refused. | It was built once, and lost 489 of 8,118 clicks. A tracker that blocks on refused impressions also holds its clicks back. |
| Let the age clock jump. It needs no code in tasks. | A jump shortens the life of the youngest entries as much as that of the oldest. After a burst it would take almost a whole grace to reach anything. |
| Have each tick say whether disks are full. | A job that was stopped for an hour would read 3,600 notices and drop everything, where a sixteenth would have done. Ticks and markers would also use up the reserve of a full disk. |
| Wait for all tasks between notices. | A task with nothing to drop does not commit, and would stop the others for good. |
| One level of shortage. | At "nearly full", `shorten` would lose clicks for ever on a disk that rests at 95%. At "full", producers would be refused just to forget old charges. |

So a notice follows only when some task has committed behind the last, which its hold on the ticks shows, and disks were short in two more rounds. A leader that is rewriting files says nothing, since that may free enough.

## What was not obvious

- **Age stands still on a full disk, so new entries would be as old as those just dropped.** Each notice therefore adds a millisecond to the births that follow.
- **Dropping state frees nothing by itself.** The oldest entry of any store keeps the changelog, which may be four times the state. A notice also has each task write a 32nd of its state again, oldest first, and at most 1 MiB.
  At first it always wrote up to 1 MiB, and left the usual 256 KiB of slack. On simulated disks of 1 MiB, it then left some 400 KB of dead changelog, and producers stayed refused.
- **A sixteenth of the unpromised part never ends.** From a week down to a second it takes 200 steps. A step is a sixteenth of all the time that is held, and half of it while producers are refused.
- **A forecast from the first seconds is nonsense.** It is made only once the job's state takes an eighth of a disk.

## Measured

One run each, on a busy machine with a quota of 64 MiB.

| Case | Before | After |
| --- | --- | --- |
| `young-state-fills-the-disk-for-good`, under `shorten` | 0 of 2,000 charged | 2,000, and 100 resent pairs were not charged again |
| `full-disk-is-cured-as-status-says` | `status` named no command | It warned before any refusal. No click was lost, and `grace=115s` ended the stop. |
| `simulate shedding`, 60 seeds | | 888 steps, and no breach. Other seeds stall, as the limits below say. |

## Limits

- Each step takes about five seconds. If the disks hold only some seconds of input, producers are refused for most of the time.
- A task must commit in order to drop anything. If its backlog turns into more state than the room for markers holds, it waits for an operator. A first version of the simulation, whose state was 20 times its input, did that.
- About one seed in 100 of `simulate shedding` [filled a disk to its last byte](bugs/waking-zombie-uses-up-the-reserve.md), until leaders counted what they had admitted.
- A follower that no commit needs causes no notice. It is left behind, as before.
- A waiting click that is settled becomes a row of `unbilled`, which is about as large. So against a storm of unmatched clicks, `shorten` frees room only as fast as that stream's retention does.
  In one run each, 0 of 20,000 new pairs were taken a minute after such a storm, and all of them with a retention of a second.
- Processes after a shuffle get no notice.
