// A group consumer of KafkaJS: `consume BOOTSTRAP TOPIC GROUP`.
const {Kafka, logLevel} = require('kafkajs')

const [bootstrap, topic, groupId] = process.argv.slice(3)
const consumer = new Kafka({brokers: [bootstrap], logLevel: logLevel.NOTHING}).consumer({groupId})
const eachMessage = async ({partition, message}) => console.log(`${partition} ${message.offset} ${message.value ?? ''}`)
consumer.connect().then(() => consumer.subscribe({topic, fromBeginning: true})).then(() => consumer.run({eachMessage}))
