//! A stage through `llama.h`: embeddings go in by `llama_batch.embd`, and `cb_eval` catches the
//! last layer's output. The file comes from slice.py.

use std::ffi::{CStr, CString, c_char, c_void};

use llama_cpp_sys_2::*;

use crate::{Engine, Rows};

pub struct Llama {
    context: *mut llama_context,
    width: usize,
    caught: Box<Caught>,
}

struct Caught {
    name: CString,
    values: Vec<f32>,
}

unsafe extern "C" fn catch(tensor: *mut ggml_tensor, ask: bool, caught: *mut c_void) -> bool {
    unsafe {
        let caught = &mut *caught.cast::<Caught>();
        if ask {
            return CStr::from_ptr((*tensor).name.as_ptr()) == caught.name.as_c_str();
        }
        let count = ggml_nelements(tensor) as usize;
        caught.values.extend(std::slice::from_raw_parts((*tensor).data.cast::<f32>(), count));
        true
    }
}

unsafe extern "C" fn quiet(_: ggml_log_level, _: *const c_char, _: *mut c_void) {}

impl Llama {
    /// With one cache that all sessions share, or one of the full length for each.
    pub fn open(path: &str, sessions: u32, rows: u32, shared: bool, fused: bool) -> Self {
        unsafe {
            llama_log_set(Some(quiet), std::ptr::null_mut());
            llama_backend_init();
            let path = CString::new(path).unwrap();
            let model = llama_model_load_from_file(path.as_ptr(), llama_model_default_params());
            assert!(!model.is_null());
            let name = CString::new(format!("l_out-{}", llama_model_n_layer(model) - 1)).unwrap();
            let mut caught = Box::new(Caught { name, values: Vec::new() });
            let mut params = llama_context_default_params();
            (params.n_ctx, params.n_seq_max, params.kv_unified) =
                (sessions * rows, sessions, shared);
            (params.n_threads, params.n_threads_batch, params.n_ubatch) = (1, 1, 128);
            (params.flash_attn_type, params.swa_full) = (fused as _, true);
            (params.cb_eval, params.cb_eval_user_data) =
                (Some(catch as _), (&raw mut *caught).cast());
            let context = llama_init_from_model(model, params);
            Self { context, width: llama_model_n_embd(model) as usize, caught }
        }
    }
}

impl Engine for Llama {
    fn run(&mut self, steps: &[Rows]) -> Vec<f32> {
        let rows: usize = steps.iter().map(|step| step.x.len() / self.width).sum();
        unsafe {
            let mut batch = llama_batch_init(rows as i32, self.width as i32, 1);
            for step in steps {
                for (row, x) in step.x.chunks(self.width).enumerate() {
                    let at = batch.n_tokens as usize;
                    batch.embd.add(at * self.width).copy_from(x.as_ptr(), self.width);
                    *batch.pos.add(at) = (step.position + row) as i32;
                    (*batch.n_seq_id.add(at), **batch.seq_id.add(at)) = (1, step.session as i32);
                    // Else the last layer is computed only for rows whose logits are wanted.
                    *batch.logits.add(at) = 1;
                    batch.n_tokens += 1;
                }
            }
            assert_eq!(llama_decode(self.context, batch), 0);
            llama_batch_free(batch);
        }
        std::mem::take(&mut self.caught.values)
    }
}
