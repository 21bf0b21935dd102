//! A volunteer's upload speed, in virtual time.
//!
//! Invariant: each link sends its frames in order, and all links that have any get equal shares of the line.

use std::collections::VecDeque;

use crate::scenario::Node;

/// Each frame may carry an `Event`, for its arrival.
pub struct Uplink<Event> {
    bytes_per_us: f64,
    /// Those that have something to send, by their far ends.
    links: Vec<(Node, VecDeque<Upload<Event>>)>,
    /// The time up to which their bytes are counted down.
    counted_us: u64,
}

/// One frame.
pub struct Upload<Event> {
    pub to: Node,
    /// Those that have yet to leave.
    pub bytes: f64,
    /// What happens so many microseconds after the last has.
    pub arrival: Option<(u64, Event)>,
}

impl<Event> Uplink<Event> {
    pub fn new(bytes_per_s: f64) -> Self {
        Self { bytes_per_us: bytes_per_s / 1e6, links: Vec::new(), counted_us: 0 }
    }

    /// Queues a frame. That moves [`next_us`](Self::next_us).
    pub fn handle_upload(&mut self, now_us: u64, upload: Upload<Event>) {
        self.count_down(now_us);
        match self.links.iter_mut().find(|link| link.0 == upload.to) {
            Some((_, queue)) => queue.push_back(upload),
            None => self.links.push((upload.to, [upload].into())),
        }
    }

    /// When the next frame will have left.
    pub fn next_us(&self) -> Option<u64> {
        let least = self.links.iter().map(|(_, queue)| queue[0].bytes).reduce(f64::min)?;
        Some(self.counted_us + (least * self.links.len() as f64 / self.bytes_per_us).ceil() as u64)
    }

    /// The frames that have left by now. That moves [`next_us`](Self::next_us) too.
    pub fn poll_left(&mut self, now_us: u64) -> Vec<Upload<Event>> {
        self.count_down(now_us);
        let heads = self.links.iter_mut().map(|(_, queue)| queue.pop_front_if(|it| it.bytes < 0.5));
        let left = heads.flatten().collect();
        self.links.retain(|(_, queue)| !queue.is_empty());
        left
    }

    /// How long a frame of so many `bytes` would take, if nothing more were sent meanwhile.
    pub fn forecast_us(&self, to: Node, bytes: f64) -> u64 {
        let queued =
            |link: &(Node, VecDeque<Upload<Event>>)| link.1.iter().map(|it| it.bytes).sum::<f64>();
        let own = bytes + self.links.iter().find(|link| link.0 == to).map_or(0.0, queued);
        let others =
            self.links.iter().filter(|link| link.0 != to).map(|link| queued(link).min(own));
        ((own + others.sum::<f64>()) / self.bytes_per_us) as u64
    }

    fn count_down(&mut self, now_us: u64) {
        let passed_us = now_us - std::mem::replace(&mut self.counted_us, now_us);
        let share = passed_us as f64 * self.bytes_per_us / self.links.len().max(1) as f64;
        self.links
            .iter_mut()
            .for_each(|(_, queue)| queue[0].bytes = (queue[0].bytes - share).max(0.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_share_the_line_evenly_and_each_keeps_its_order() {
        let mut uplink = Uplink::<()>::new(1e6);
        for (gateway, bytes) in [(0, 3000.0), (0, 10.0), (1, 1000.0)] {
            uplink.handle_upload(0, Upload { to: Node::Gateway(gateway), bytes, arrival: None });
        }
        assert_eq!(uplink.forecast_us(Node::Auditor(0), 2000.0), 5000);
        let mut left = Vec::new();
        while let Some(at_us) = uplink.next_us() {
            left.extend(uplink.poll_left(at_us).into_iter().map(|it| (at_us, it.to)));
        }
        assert_eq!(
            left,
            [(2000, Node::Gateway(1)), (4000, Node::Gateway(0)), (4010, Node::Gateway(0))]
        );
    }
}
