;; Two nodes add to a counter for some seconds, and then a third replays the log. Arguments: the brokers and the seconds.
;; The documents' topic exists already, since XTDB would ask for one that is compacted.
(require '[xtdb.api :as xt] '[xtdb.kafka])
(let [[brokers seconds] *command-line-args*
      kafka {:bootstrap-servers brokers :properties-map {"request.timeout.ms" "2000"}}
      start #(xt/start-node
              {:xtdb/tx-log {:xtdb/module 'xtdb.kafka/->tx-log :kafka-config kafka :tx-topic-opts {:topic-name "xtdb-tx"}}
               :xtdb/document-store {:xtdb/module 'xtdb.kafka/->document-store :kafka-config kafka
                                     :doc-topic-opts {:topic-name "xtdb-docs" :create-topics? false}}})
      a (start)
      b (start)
      _ (xt/submit-tx a [[::xt/put {:xt/id :counter :n 0}]
                         [::xt/put {:xt/id :add :xt/fn '(fn [ctx] [[:xtdb.api/put (update (xtdb.api/entity (xtdb.api/db ctx) :counter) :n inc)]])}]])
      end (+ (System/currentTimeMillis) (* 1000 (Long/parseLong seconds)))
      add (fn [node] (future (loop [txs []] (if (< (System/currentTimeMillis) end) (recur (conj txs (xt/submit-tx node [[::xt/fn :add]]))) txs))))
      txs (mapcat deref [(add a) (add b)])
      latest (apply max-key ::xt/tx-id txs)]
  (doseq [node [a b (start)]]
    (xt/await-tx node latest (java.time.Duration/ofSeconds 120))
    (assert (= (count txs) (:n (xt/entity (xt/db node) :counter))))
    (assert (= (::xt/tx-time latest) (::xt/tx-time (xt/latest-completed-tx node)))))
  (println "XTDB: two nodes and a replay agree on" (count txs) "increments")
  (System/exit 0))
