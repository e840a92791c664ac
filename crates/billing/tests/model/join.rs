//! Whether rules 1, 2 and 6 allow the outcomes of one id's clicks.
//!
//! Rule 6 says how long a record is held at the least. So this follows every course that a job may take
//! through the id's events, and drops those that the outcomes contradict.

use std::collections::BTreeSet;

use serde_json::Value;

use super::contract::{Event, Limits};

/// One way in which a job may have taken the events so far. They are named by their indexes.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Course {
    held: Option<usize>,
    is_charged: bool,
    /// The impression that was let go last.
    gone: Option<usize>,
    /// The clicks that have been charged or called duplicates, and have met no impression yet.
    unexplained: BTreeSet<usize>,
}

pub struct History<'a> {
    pub limits: Limits,
    pub events: &'a [Event],
    /// For each event, its row in `charges` or `unbilled`, if it is a click that has one.
    pub rows: Vec<Option<&'a Value>>,
}

impl History<'_> {
    /// For a job that has processed all of the events.
    pub fn is_allowed(&self) -> bool {
        let last_chances = Vec::from_iter((0..self.events.len()).map(|it| self.last_chance(it)));
        let mut courses = vec![Course::default()];
        for (at, event) in self.events.iter().enumerate() {
            // It matters that an impression has been let go only once something would meet it.
            let may_go = |held: usize| {
                self.events[held].may_be_let_go(event.moment, self.limits)
                    && (!event.is_click || self.matches(held, at))
            };
            let forgetful = courses.iter().filter(|it| it.held.is_some_and(may_go)).cloned();
            let forget = |it: Course| Course { held: None, is_charged: false, gone: it.held, ..it };
            courses.extend(Vec::from_iter(forgetful.map(forget)));
            courses = match event.is_click {
                true => courses.into_iter().filter_map(|it| self.take_click(it, at)).collect(),
                false => self.take_impression(courses, at),
            };
            if !event.is_click {
                courses.retain(|it| it.unexplained.iter().all(|&it| last_chances[it] > Some(at)));
            }
        }
        courses.iter().any(|course| course.unexplained.is_empty())
    }

    /// The last impression that could explain a click's row.
    fn last_chance(&self, click: usize) -> Option<usize> {
        let amount = self.rows[click].filter(|row| row["reason"] != "no_impression")?.get("amount");
        let mut impressions = (0..self.events.len()).filter(|&it| !self.events[it].is_click);
        impressions.rfind(|&it| {
            self.matches(it, click)
                && amount.is_none_or(|amount| *amount == self.events[it].value["cpc"])
        })
    }

    fn take_click(&self, mut course: Course, click: usize) -> Option<Course> {
        if course.held.is_some_and(|held| self.matches(held, click)) {
            return self.meet(course, click);
        }
        let is_matched = self.rows[click].is_some_and(|row| row["reason"] != "no_impression");
        course.unexplained.extend(is_matched.then_some(click));
        Some(course)
    }

    fn take_impression(&self, courses: Vec<Course>, at: usize) -> Vec<Course> {
        let Event { ts, floor, .. } = self.events[at];
        let is_new = |gone: usize| {
            let gone = &self.events[gone];
            ts != gone.ts && ts > gone.ts.min(gone.logged)
        };
        let holders = courses.iter().filter(|it| it.held.is_none() && it.gone.is_none_or(is_new));
        let holders = holders.map(|it| Course { held: Some(at), gone: None, ..it.clone() });
        let holders = BTreeSet::from_iter(holders).into_iter().filter_map(|it| self.hold(it, at));
        let others = courses.into_iter().filter(|it| it.held.is_some() || ts <= floor);
        holders.chain(BTreeSet::from_iter(others)).collect()
    }

    /// Has a new impression meet the clicks that wait.
    fn hold(&self, mut course: Course, at: usize) -> Option<Course> {
        let moment = self.events[at].moment;
        for click in (0..at).filter(|&it| self.events[it].is_click && self.matches(at, it)) {
            let is_passed_over = match self.rows[click] {
                Some(row) => row["reason"] == "no_impression",
                // It may be a duplicate, of this impression or of an earlier one.
                None => !course.is_charged && !self.may_be_duplicate(click),
            };
            if course.unexplained.remove(&click) {
                course = self.meet(course, click)?;
            } else if is_passed_over && !self.events[click].may_be_let_go(moment, self.limits) {
                return None;
            }
        }
        Some(course)
    }

    /// Has a click meet the impression that is held, which it matches.
    fn meet(&self, course: Course, click: usize) -> Option<Course> {
        let shown = &self.events[course.held?].value;
        let is_right = match (course.is_charged, self.rows[click]) {
            (true, Some(row)) => row["reason"] == "duplicate",
            (true, None) => self.is_behind_another(click),
            (false, Some(row)) => {
                row["amount"] == shown["cpc"] && row["advertiser"] == shown["advertiser"]
            }
            (false, None) => false,
        };
        is_right.then_some(Course { is_charged: true, ..course })
    }

    fn matches(&self, impression: usize, click: usize) -> bool {
        let Limits { skew, attribution, .. } = self.limits;
        (-skew..=attribution).contains(&(self.events[click].ts - self.events[impression].ts))
    }

    /// Whether an earlier click has no row yet.
    pub fn is_behind_another(&self, click: usize) -> bool {
        (0..click).rev().any(|it| self.events[it].is_click && self.rows[it].is_none())
    }

    fn may_be_duplicate(&self, click: usize) -> bool {
        self.is_behind_another(click) && self.rows.iter().flatten().any(|it| it["reason"].is_null())
    }
}
